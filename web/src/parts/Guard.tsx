import { Component, type ReactNode } from "react";

/** Catches a failure to draw. Most of what is drawn is a validator's word, which may be nonsense. */
export class Guard extends Component<{ children: ReactNode }, { failure?: string }> {
  state: { failure?: string } = {};

  static getDerivedStateFromError = (error: unknown) => ({ failure: String(error) });

  render() {
    if (!this.state.failure) return this.props.children;
    return (
      <main className="page narrow" role="alert">
        <h1>This page could not be drawn</h1>
        <p>{this.state.failure}. Your orders are not affected. If it happens again, open another validator's address.</p>
        <button onClick={() => this.setState({ failure: undefined })}>Try again</button>
      </main>
    );
  }
}
