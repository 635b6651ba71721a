package signrecord

import _ "github.com/halyard-exchange/halyard/internal/testkit/localmarks"
