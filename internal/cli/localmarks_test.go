package cli

import _ "github.com/halyard-exchange/halyard/internal/testkit/localmarks"
