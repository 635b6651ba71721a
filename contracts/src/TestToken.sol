// SPDX-License-Identifier: Apache-2.0
pragma solidity 0.8.39;

import {ERC20} from "@openzeppelin/contracts/token/ERC20/ERC20.sol";

/// @title A worthless stablecoin for devnets and tests. Anyone can mint it, and block an address as an issuer can.
contract TestToken is ERC20("Test dollar", "tUSD") {
    mapping(address holder => bool) public blocked;

    error Blocked();

    function mint(address to, uint256 amount) external {
        _mint(to, amount);
    }

    function setBlocked(address holder, bool isBlocked) external {
        blocked[holder] = isBlocked;
    }

    function decimals() public pure override returns (uint8) {
        return 6;
    }

    function _update(address from, address to, uint256 amount) internal override {
        require(!blocked[from] && !blocked[to], Blocked());
        super._update(from, to, amount);
    }
}
