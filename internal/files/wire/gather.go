package filewire

import "github.com/tinedb/tine/internal/base/rpc"

// GatherCall is ReadCall for up to MaxGather pieces, of MaxWrite bytes in all. One that cannot be read is empty in the reply, and ReadCall says why.
const GatherCall rpc.Method[Request[[]ReadRequest], [][]byte] = "file/1/gather"

// MaxGather is the most pieces in a GatherCall.
const MaxGather = 64
