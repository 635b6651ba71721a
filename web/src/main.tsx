import { createRoot } from "react-dom/client";
import { Start } from "./Start";

createRoot(document.getElementById("app")!).render(<Start />);
