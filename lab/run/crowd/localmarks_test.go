package crowd

import _ "github.com/halyard-exchange/halyard/internal/testkit/localmarks"
