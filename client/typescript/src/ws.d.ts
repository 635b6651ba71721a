// All that this package uses of ws is the interface that it shares with a browser's WebSocket.
declare module "ws" {
  const Socket: typeof WebSocket;
  export default Socket;
}
