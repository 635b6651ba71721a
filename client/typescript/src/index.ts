export * as api from "./gen/halyard/v1/exchange_pb.js";
