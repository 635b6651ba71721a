import { Store, useStore } from "./store";

// phone.css takes over at the same width.
const query = matchMedia("(width < 900px)");
const phone = new Store(query.matches);
query.addEventListener("change", () => phone.set(query.matches));

/** Whether the screen is too narrow for the desktop's grid. What a phone does not show, it does not ask for. */
export const usePhone = () => useStore(phone);
