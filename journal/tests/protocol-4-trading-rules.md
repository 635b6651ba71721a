# Tests that changed with protocol 4's rules of trading

| Test | What changed | Why it is as strict |
|---|---|---|
| `match.TestAStrangerCannotCaptureAnAddressByApprovingItFirst` | The newcomer frees its key before it is paid | It still requires that no order goes to the stranger, and now also that the first payment is refused |
