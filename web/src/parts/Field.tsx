import type { ReactNode, Ref } from "react";

interface Props {
  label: string;
  /** What follows the figure. A field without a unit takes text. */
  unit?: ReactNode;
  value: string;
  onChange: (value: string) => void;
  placeholder?: string;
  ref?: Ref<HTMLInputElement>;
}

export function Field({ label, unit, value, onChange, placeholder = "0", ref }: Props) {
  return (
    <label className="field">
      <span>{label}</span>
      <input
        aria-label={label}
        inputMode={unit ? "decimal" : "text"}
        spellCheck={false}
        placeholder={placeholder}
        value={value}
        onChange={(event) => onChange(event.target.value)}
        ref={ref}
      />
      {unit}
    </label>
  );
}

export function Check({ label, checked, onChange }: { label: string; checked: boolean; onChange: (checked: boolean) => void }) {
  return (
    <label className="check">
      <input type="checkbox" checked={checked} onChange={(event) => onChange(event.target.checked)} />
      {label}
    </label>
  );
}

/** Buttons that fill a field with a share of the most that it can take. */
export function Shares({ disabled, onPick }: { disabled?: boolean; onPick: (percent: bigint) => void }) {
  return (
    <div className="row even shares">
      {[25n, 50n, 75n, 100n].map((share) => (
        <button key={share} type="button" disabled={disabled} onClick={() => onPick(share)}>
          {share === 100n ? "Max" : `${share}%`}
        </button>
      ))}
    </div>
  );
}

export function Warning({ children }: { children?: ReactNode }) {
  if (!children) return null;
  return (
    <p className="warning" role="status">
      {children}
    </p>
  );
}
