import type { CSSProperties, ReactNode } from "react";
import type { Answer } from "../data/poll";

/** Says why there is nothing to show yet. */
export function Pending({ answer, what }: { answer: Answer<unknown>; what: string }) {
  return (
    <p className="notice" role="status">
      {answer.problem ? `Cannot load ${what}. ${answer.problem.text}` : `Loading ${what}…`}
    </p>
  );
}

interface Props<T> {
  /** What the rows are, as in "Loading open orders…". */
  what: string;
  answer: Answer<readonly T[]>;
  empty: string;
  /** A heading that starts with "<" is of a column of words, which is set to the left. */
  headings: ReactNode[];
  children: (item: T) => ReactNode;
}

/** A phone shows each row as a card. Its style sheet labels the cells from these variables. */
function labelsOf(headings: ReactNode[]): CSSProperties {
  const textOf = (heading: ReactNode) => (typeof heading === "string" ? heading.replace("<", "") : "");
  return Object.fromEntries(headings.map((heading, column) => [`--label-${column + 1}`, `"${textOf(heading)}"`]));
}

export function Table<T>({ what, answer, empty, headings, children }: Props<T>) {
  // Old rows can be shown as stale, but an old lack of rows would pass for the present.
  if (!answer.data || (answer.problem && answer.data.length === 0)) return <Pending answer={answer} what={what} />;
  if (answer.data.length === 0) return <p className="notice">{empty}</p>;
  return (
    <div className={answer.problem ? "scroll stale" : "scroll"}>
      <table aria-label={what} style={labelsOf(headings)}>
        <thead>
          <tr>
            {headings.map((heading, column) =>
              typeof heading === "string" && heading.startsWith("<") ? (
                <th key={column} className="left">
                  {heading.slice(1)}
                </th>
              ) : (
                <th key={column}>{heading}</th>
              ),
            )}
          </tr>
        </thead>
        <tbody>{answer.data.map(children)}</tbody>
      </table>
    </div>
  );
}
