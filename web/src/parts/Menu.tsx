import { type MouseEvent, type ReactNode, useId, useRef } from "react";

/** A button with a list that drops below it. The browser closes that on Esc, or at a click elsewhere. */
export function Menu({ label, children }: { label: string; children: ReactNode }) {
  const id = useId();
  const list = useRef<HTMLDivElement>(null);
  const place = ({ currentTarget }: MouseEvent) => {
    const { bottom, right } = currentTarget.getBoundingClientRect();
    list.current!.style.inset = `${bottom}px ${document.documentElement.clientWidth - right}px auto auto`;
  };
  const closeAfterButton = ({ target }: MouseEvent) => target instanceof HTMLButtonElement && list.current!.hidePopover();
  return (
    <>
      <button className="quiet" popoverTarget={id} onClick={place}>
        {label}
      </button>
      <div id={id} className="menu" popover="auto" ref={list} onClick={closeAfterButton}>
        {children}
      </div>
    </>
  );
}
