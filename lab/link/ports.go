package link

import "github.com/halyard-exchange/halyard/internal/ports"

// Ports hands out free loopback ports.
type Ports = ports.Pool
