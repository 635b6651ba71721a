import { createRoot } from "react-dom/client";
import { Guard } from "./parts/Guard";
import { Start } from "./Start";

createRoot(document.getElementById("app")!).render(
  <Guard>
    <Start />
  </Guard>,
);
