package recovery

// KindChunk is the message that carries a piece of a checkpoint, for a test rig to spoil.
const KindChunk = kindChunk
