// SPDX-License-Identifier: Apache-2.0
pragma solidity 0.8.39;

import {IERC20Metadata} from "@openzeppelin/contracts/token/ERC20/extensions/IERC20Metadata.sol";
import {SafeERC20} from "@openzeppelin/contracts/token/ERC20/utils/SafeERC20.sol";
import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {ReentrancyGuard} from "@openzeppelin/contracts/utils/ReentrancyGuard.sol";
import {Committee} from "./Committee.sol";

/// @title Holds the one token that backs the accounts of one Halyard network.
/// @notice Deposits are numbered here and credited on the ledger. Withdrawals are numbered on the ledger and paid
/// here. contracts/README.md lists the invariants.
/// @dev The contract has no owner, no proxy and no call to an address of the caller's choosing. It stores every
/// deposit and payment, so that a custodian's program needs neither logs nor a disk.
contract Bridge is Committee, ReentrancyGuard {
    using SafeERC20 for IERC20Metadata;

    /// @dev A payment is Paid or Returned for ever. One that a cold order has voided reads as None.
    enum State {
        None,
        Queued,
        Paid,
        Returned
    }

    struct Deposit {
        address account; // to be credited on the ledger
        uint64 amount;
        address sender; // to be refunded; zero if the deposit is a returned payment
    }

    /// @dev A payment's number is that of its withdrawal, or that of the deposit that it refunds.
    struct Payment {
        address to; // zero if the ledger's destination is no address
        uint64 amount;
        State state;
        address account; // where it returns if it cannot be paid; zero if it must wait instead
        uint64 due;
    }

    struct Withdrawal {
        address account;
        address to;
        uint64 amount;
    }

    /// @dev A batch continues from lastWithdrawal and lastSettled, and leaves no number out.
    struct Batch {
        Withdrawal[] withdrawals;
        bool[] refunds; // for each deposit: whether the ledger credited the refund account in its owner's place
    }

    /// @dev All that the cold keys can do. One order does it at once, so no liar can act between two steps.
    struct Order {
        uint64 keepWithdrawals; // unpaid withdrawals above this number are voided
        uint64 keepSettled; // and so is what batches said of the deposits above this one
        uint64 cap;
        bool locked;
        uint64 deadline;
        uint8 threshold;
        Signer[] signers;
    }

    struct Terms {
        IERC20Metadata token;
        bytes32 network;
        uint64 minDeposit;
        uint64 disputePeriod;
        uint64 cap;
        uint64 lastWithdrawal; // those up to here were paid in some other way
        uint64 depositBase;
    }

    struct Status {
        Terms terms; // with today's cap and lastWithdrawal
        uint64 era;
        bool locked;
        uint64 lastDeposit;
        uint64 lastSettled;
        uint64 postedAt;
        uint256 queueLength;
        uint256 room;
        uint256 balance;
    }

    /// @notice The cap refills evenly over this time.
    uint256 public constant CAP_PERIOD = 1 days;
    /// @dev A claim keeps this much gas for each transfer, so that no caller can make one fail by starving it.
    uint256 private constant TRANSFER_GAS = 400_000;
    /// @dev What the call that wraps a rehearsed transfer may take of that.
    uint256 private constant REHEARSAL_GAS = 20_000;
    /// @dev Withdrawals are numbered below the base, and must never reach it.
    uint64 private constant MIN_DEPOSIT_BASE = 1e12;
    /// @dev The ledger's limit on all its money.
    uint64 private constant MAX_AMOUNT = 1e18;

    bytes32 private constant BATCH_TYPE =
        keccak256("Batch(uint64 era,uint64 lastWithdrawal,uint64 lastSettled,bytes32 contents)");
    bytes32 private constant ORDER_TYPE = keccak256("Order(uint64 era,bytes32 contents)");

    IERC20Metadata public immutable TOKEN;
    /// @notice The hash of the network's genesis.
    bytes32 public immutable NETWORK;
    uint64 public immutable MIN_DEPOSIT;
    uint64 public immutable DISPUTE_PERIOD;
    /// @notice Deposits are numbered above this, and withdrawals below it.
    uint64 public immutable DEPOSIT_BASE;

    /// @notice Rises with each lock and each cold order, and so ends every signature made before.
    uint64 public era;
    bool public locked;
    uint64 public lastDeposit;
    uint64 public lastWithdrawal;
    uint64 public lastSettled;
    uint64 public cap;
    uint64 private _postedAt;
    uint64 private _spent;
    uint64 private _spentAt;

    mapping(uint64 number => Deposit) private _deposits;
    mapping(uint64 number => Payment) private _payments;
    /// @dev The number of every payment ever queued, in order. It only grows, so a watcher can keep its place.
    uint64[] private _queue;

    event Deposited(uint64 indexed number, address indexed account, address indexed sender, uint64 amount);
    event Posted(uint64 lastWithdrawal, uint64 lastSettled);
    event Paid(uint64 indexed number, address indexed to, uint64 amount);
    event Returned(uint64 indexed number, uint64 indexed deposit);
    event Locked(address indexed by);
    event Governed(uint64 indexed era, bool locked, uint64 lastWithdrawal, uint64 lastSettled);

    error BadTerms();
    error IsLocked();
    error BadAccount();
    error BadAmount();
    error BadBatch();
    error Expired();
    error TooLittleGas();
    error OddToken();
    error Rehearsed(bool refused);

    modifier whenOpen() {
        require(!locked, IsLocked());
        _;
    }

    constructor(Terms memory terms, uint8 threshold_, Signer[] memory signers_) {
        require(terms.token.decimals() == 6, OddToken());
        require(terms.minDeposit > 0 && terms.disputePeriod > 0 && terms.disputePeriod <= 30 days, BadTerms());
        require(terms.depositBase >= MIN_DEPOSIT_BASE && terms.depositBase <= type(uint64).max / 2, BadTerms());
        require(terms.lastWithdrawal < MIN_DEPOSIT_BASE / 2, BadTerms());
        TOKEN = terms.token;
        NETWORK = terms.network;
        MIN_DEPOSIT = terms.minDeposit;
        DISPUTE_PERIOD = terms.disputePeriod;
        DEPOSIT_BASE = terms.depositBase;
        lastDeposit = terms.depositBase;
        lastSettled = terms.depositBase;
        lastWithdrawal = terms.lastWithdrawal;
        _setCap(terms.cap);
        _seat(threshold_, signers_);
    }

    /// @notice Takes tokens from the caller, for a Halyard account. If the ledger refuses them, the caller is refunded.
    function deposit(address account, uint64 amount) external nonReentrant whenOpen returns (uint64 number) {
        require(account != address(0), BadAccount());
        // A deposit above the cap could never be refunded.
        require(amount >= MIN_DEPOSIT && amount <= cap, BadAmount());
        uint256 before = _balance();
        TOKEN.safeTransferFrom(msg.sender, address(this), amount);
        require(_balance() == before + amount, OddToken());
        return _record(account, amount, msg.sender);
    }

    /// @notice Queues the payments of a batch that the hot keys have signed. Anyone may call it.
    function post(Batch calldata batch, Signature[] calldata signatures) external nonReentrant whenOpen {
        uint256 withdrawalCount = batch.withdrawals.length;
        uint256 depositCount = batch.refunds.length;
        require(withdrawalCount + depositCount > 0, BadBatch());
        require(lastWithdrawal + withdrawalCount < DEPOSIT_BASE && lastSettled + depositCount <= lastDeposit, BadBatch());
        bytes32 contents = keccak256(abi.encode(batch));
        _requireQuorum(keccak256(abi.encode(BATCH_TYPE, era, lastWithdrawal, lastSettled, contents)), signatures, false);

        for (uint256 i = 0; i < withdrawalCount; ++i) {
            Withdrawal calldata w = batch.withdrawals[i];
            require(w.account != address(0), BadAccount());
            _enqueue(++lastWithdrawal, w.to, w.amount, w.account);
        }
        for (uint256 i = 0; i < depositCount; ++i) {
            _settle(++lastSettled, batch.refunds[i]);
        }
        _postedAt = uint64(block.timestamp);
        emit Posted(lastWithdrawal, lastSettled);
    }

    /// @notice Pays each of these payments that is due, or returns it to the ledger if it cannot be paid. Anyone may
    /// call it. It passes over the rest, so callers may race. It stops at the first that waits only for the cap.
    /// @return closed Whether this call paid or returned each.
    function claim(uint64[] calldata numbers) external nonReentrant whenOpen returns (bool[] memory closed) {
        closed = new bool[](numbers.length);
        // A token that will not even pay this contract refuses everyone, so its refusals say nothing of any payee.
        bool paused = _tokenRefuses(address(this), 1);
        for (uint256 i = 0; i < numbers.length; ++i) {
            uint64 number = numbers[i];
            Payment memory p = _payment(number);
            if (p.state != State.Queued || block.timestamp < p.due) continue;
            if (p.to == address(0) || p.to == address(this) || p.to == address(TOKEN) || p.amount > cap) {
                closed[i] = _giveBack(number, p);
            } else if (p.amount > _room()) {
                if (paused || !_tokenRefuses(p.to, p.amount)) break;
                closed[i] = _giveBackRefused(number, p);
            } else if (p.amount <= _balance()) {
                closed[i] = _pay(number, p) || (!paused && _giveBackRefused(number, p));
            }
        }
    }

    /// @notice Tries a transfer and undoes it: this always reverts. Only the contract itself may call it.
    function rehearse(address to, uint64 amount) external {
        require(msg.sender == address(this), BadAccount());
        revert Rehearsed(!TOKEN.trySafeTransfer(to, amount));
    }

    /// @notice Stops deposits, batches and claims until the cold keys say otherwise. Any one hot key may call it.
    function lock() external whenOpen {
        _requireLocker(msg.sender);
        locked = true;
        ++era;
        emit Locked(msg.sender);
    }

    /// @notice Carries out an order that the cold keys have signed. Anyone may call it.
    function govern(Order calldata order, Signature[] calldata signatures) external nonReentrant {
        require(block.timestamp <= order.deadline, Expired());
        require(order.keepSettled >= DEPOSIT_BASE, BadTerms());
        _requireQuorum(keccak256(abi.encode(ORDER_TYPE, era, keccak256(abi.encode(order)))), signatures, true);
        ++era;
        locked = order.locked;
        lastWithdrawal = uint64(Math.min(lastWithdrawal, order.keepWithdrawals));
        lastSettled = uint64(Math.min(lastSettled, order.keepSettled));
        _spend(0); // what has refilled so far did so at the old rate
        _setCap(order.cap);
        _seat(order.threshold, order.signers);
        emit Governed(era, locked, lastWithdrawal, lastSettled);
    }

    /// @notice All of the contract's figures, as of one block.
    function status() external view returns (Status memory) {
        Terms memory terms = Terms(TOKEN, NETWORK, MIN_DEPOSIT, DISPUTE_PERIOD, cap, lastWithdrawal, DEPOSIT_BASE);
        return Status(terms, era, locked, lastDeposit, lastSettled, _postedAt, _queue.length, _room(), _balance());
    }

    /// @notice `count` deposits, from number `first`.
    function deposits(uint64 first, uint64 count) external view returns (Deposit[] memory list) {
        list = new Deposit[](count);
        for (uint64 i = 0; i < count; ++i) list[i] = _deposits[first + i];
    }

    /// @notice The payments with these numbers.
    function payments(uint64[] calldata numbers) external view returns (Payment[] memory list) {
        list = new Payment[](numbers.length);
        for (uint256 i = 0; i < numbers.length; ++i) list[i] = _payment(numbers[i]);
    }

    /// @notice The numbers of `count` payments, from place `first` in the order in which they were queued.
    function queue(uint256 first, uint256 count) external view returns (uint64[] memory numbers) {
        numbers = new uint64[](count);
        for (uint256 i = 0; i < count; ++i) numbers[i] = _queue[first + i];
    }

    function _record(address account, uint64 amount, address sender) private returns (uint64 number) {
        number = ++lastDeposit;
        _deposits[number] = Deposit(account, amount, sender);
        emit Deposited(number, account, sender, amount);
    }

    /// @dev A refund's payee and amount come from this contract's own record, so the signers cannot choose them.
    function _settle(uint64 number, bool refund) private {
        if (refund) {
            Deposit memory d = _deposits[number];
            _enqueue(number, d.sender, d.amount, d.sender == address(0) ? d.account : address(0));
        } else if (_payments[number].state == State.Queued) {
            delete _payments[number]; // a voided batch left it
        }
    }

    function _enqueue(uint64 number, address to, uint64 amount, address account) private {
        require(amount > 0 && amount <= MAX_AMOUNT, BadAmount());
        if (_payments[number].state > State.Queued) return; // it was closed before its batch was voided
        _payments[number] = Payment(to, amount, State.Queued, account, uint64(block.timestamp) + DISPUTE_PERIOD);
        _queue.push(number);
    }

    function _pay(uint64 number, Payment memory p) private returns (bool paid) {
        require(gasleft() >= TRANSFER_GAS, TooLittleGas());
        uint256 before = _balance();
        // The state changes after the call, since the call may fail. Everything that changes it is nonReentrant.
        paid = TOKEN.trySafeTransfer(p.to, p.amount);
        require(_balance() == (paid ? before - p.amount : before), OddToken());
        if (paid) {
            _payments[number].state = State.Paid;
            _spend(p.amount);
            emit Paid(number, p.to, p.amount);
        }
    }

    /// @dev Whether the token refuses a transfer that the contract could cover. No tokens move.
    function _tokenRefuses(address to, uint64 amount) private returns (bool refused) {
        if (amount > _balance()) return false;
        require(gasleft() >= TRANSFER_GAS + REHEARSAL_GAS, TooLittleGas());
        try this.rehearse(to, amount) {
            assert(false);
        } catch (bytes memory reason) {
            refused = keccak256(reason) == keccak256(abi.encodeWithSelector(Rehearsed.selector, true));
        }
    }

    /// @dev A token may refuse a payee only for a while, so a second period passes before a return.
    function _giveBackRefused(uint64 number, Payment memory p) private returns (bool returned) {
        return block.timestamp >= p.due + DISPUTE_PERIOD && _giveBack(number, p);
    }

    /// @dev A returned payment becomes an ordinary deposit, whose tokens are here already.
    function _giveBack(uint64 number, Payment memory p) private returns (bool returned) {
        if (p.account == address(0)) return false;
        _payments[number].state = State.Returned;
        emit Returned(number, _record(p.account, p.amount, address(0)));
        return true;
    }

    function _setCap(uint64 cap_) private {
        require(cap_ >= MIN_DEPOSIT && cap_ <= MAX_AMOUNT, BadTerms());
        cap = cap_;
    }

    function _spend(uint64 amount) private {
        _spent = uint64(_stillSpent()) + amount;
        _spentAt = uint64(block.timestamp);
    }

    function _stillSpent() private view returns (uint256) {
        return Math.saturatingSub(_spent, ((block.timestamp - _spentAt) * cap) / CAP_PERIOD);
    }

    function _room() private view returns (uint256) {
        return Math.saturatingSub(cap, _stillSpent());
    }

    /// @dev Voiding only moves lastWithdrawal and lastSettled back, so it costs the same however much was forged.
    function _payment(uint64 number) private view returns (Payment memory p) {
        bool inForce = number <= (number < DEPOSIT_BASE ? lastWithdrawal : lastSettled);
        if (inForce || _payments[number].state != State.Queued) p = _payments[number];
    }

    function _balance() private view returns (uint256) {
        return TOKEN.balanceOf(address(this));
    }
}
