// SPDX-License-Identifier: Apache-2.0
pragma solidity 0.8.39;

import {ECDSA} from "@openzeppelin/contracts/utils/cryptography/ECDSA.sol";
import {EIP712} from "@openzeppelin/contracts/utils/cryptography/EIP712.sol";

/// @title The custodians' keys, and the check that enough of them have signed.
/// @dev What they sign is bound by EIP-712 to this contract on this chain.
abstract contract Committee is EIP712("HalyardBridge", "1") {
    struct Signer {
        address hot; // online: signs batches and locks
        bool mayLock;
        address cold; // offline: signs orders
    }

    struct Signature {
        uint8 seat;
        uint8 v;
        bytes32 r;
        bytes32 s;
    }

    uint256 private constant MAX_SIGNERS = 128;

    uint8 private _threshold;
    Signer[] private _signers;

    error BadSigners();
    error TooFewSignatures();
    error BadSignature();
    error NotALocker();

    /// @notice The sitting signers, by seat, and how many of them must sign.
    function committee() external view returns (uint8 threshold, Signer[] memory signers) {
        return (_threshold, _signers);
    }

    /// @dev No key may sit twice, in either role, and the threshold is a majority.
    function _seat(uint8 threshold, Signer[] memory signers) internal {
        uint256 count = signers.length;
        require(count <= MAX_SIGNERS && threshold <= count && threshold > count / 2, BadSigners());
        for (uint256 i = 0; i < count; ++i) {
            (address hot, address cold) = (signers[i].hot, signers[i].cold);
            require(hot != address(0) && cold != address(0) && hot != cold, BadSigners());
            for (uint256 j = 0; j < i; ++j) {
                Signer memory other = signers[j];
                require(hot != other.hot && hot != other.cold && cold != other.hot && cold != other.cold, BadSigners());
            }
            if (i < _signers.length) _signers[i] = signers[i];
            else _signers.push(signers[i]);
        }
        while (_signers.length > count) _signers.pop();
        _threshold = threshold;
    }

    /// @dev Seats must rise, so that none counts twice.
    function _requireQuorum(bytes32 structHash, Signature[] calldata signatures, bool cold) internal view {
        require(signatures.length >= _threshold, TooFewSignatures());
        bytes32 digest = _hashTypedDataV4(structHash);
        uint256 nextSeat = 0;
        for (uint256 i = 0; i < signatures.length; ++i) {
            Signature calldata s = signatures[i];
            require(s.seat >= nextSeat && s.seat < _signers.length, BadSignature());
            nextSeat = uint256(s.seat) + 1;
            address key = cold ? _signers[s.seat].cold : _signers[s.seat].hot;
            require(ECDSA.recover(digest, s.v, s.r, s.s) == key, BadSignature());
        }
    }

    function _requireLocker(address key) internal view {
        for (uint256 i = 0; i < _signers.length; ++i) {
            if (_signers[i].hot == key && _signers[i].mayLock) return;
        }
        revert NotALocker();
    }
}
