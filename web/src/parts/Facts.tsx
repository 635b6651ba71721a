import type { ReactNode } from "react";

/** Labelled figures: in "rows", or side by side in a "strip". */
export function Facts({ layout = "rows", children }: { layout?: "rows" | "strip"; children: ReactNode }) {
  return <dl className={`facts ${layout}`}>{children}</dl>;
}

export function Fact({ label, hint, tone, children }: { label: string; hint?: string; tone?: string; children: ReactNode }) {
  return (
    <div title={hint}>
      <dt>{label}</dt>
      <dd className={tone}>{children}</dd>
    </div>
  );
}
