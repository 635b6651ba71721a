// SPDX-License-Identifier: Apache-2.0
pragma solidity 0.8.39;

import {ERC20} from "@openzeppelin/contracts/token/ERC20/ERC20.sol";

/// @title A worthless stablecoin for devnets and tests. Anyone can mint it, and block an address as an issuer can.
contract TestToken is ERC20("Test dollar", "tUSD") {
    struct Quirks {
        bool blocked;
        bool greedy;
    }

    mapping(address holder => Quirks) private _quirks;
    bool private _strictApprovals;

    error Blocked();

    function mint(address to, uint256 amount) external {
        _mint(to, amount);
    }

    function setBlocked(address holder, bool isBlocked) external {
        _quirks[holder].blocked = isBlocked;
    }

    /// @notice A transfer to a greedy holder uses up all its gas, as a hook of the holder's own could.
    function setGreedy(address holder) external {
        _quirks[holder].greedy = true;
    }

    /// @notice From now on an allowance changes only from or to zero, as with USDT.
    function setStrictApprovals() external {
        _strictApprovals = true;
    }

    function approve(address spender, uint256 amount) public override returns (bool) {
        require(!_strictApprovals || amount == 0 || allowance(msg.sender, spender) == 0, Blocked());
        return super.approve(spender, amount);
    }

    function decimals() public pure override returns (uint8) {
        return 6;
    }

    function _update(address from, address to, uint256 amount) internal override {
        require(!_quirks[from].blocked && !_quirks[to].blocked, Blocked());
        if (_quirks[to].greedy) {
            // solhint-disable-next-line no-inline-assembly
            assembly {
                invalid()
            }
        }
        super._update(from, to, amount);
    }
}
