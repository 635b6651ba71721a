import { useId } from "react";

interface Props<T extends string> {
  label: string;
  options: readonly T[];
  value: T;
  onChange: (value: T) => void;
  /** What to show for an option, if not its name. */
  show?: (option: T) => string;
  className?: string;
}

/** Tabs or a switch. They are radio buttons, so the browser gives them arrow keys. */
export function Choice<T extends string>({ label, options, value, onChange, show, className = "tabs" }: Props<T>) {
  const name = useId();
  return (
    <div role="radiogroup" aria-label={label} className={`choice ${className}`}>
      {options.map((option) => (
        <label key={option}>
          <input type="radio" name={name} checked={option === value} onChange={() => onChange(option)} />
          {show?.(option) ?? option}
        </label>
      ))}
    </div>
  );
}
