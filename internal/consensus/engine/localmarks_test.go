package engine

import _ "github.com/halyard-exchange/halyard/internal/testkit/localmarks"
