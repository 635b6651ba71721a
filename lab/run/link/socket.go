package link

import (
	"errors"
	"fmt"
	"net/netip"

	"golang.org/x/sys/unix"
)

// A relay uses bare non-blocking descriptors. Those of package net belong to the
// runtime's poller, which would wake a thread for every packet.

func listen(address netip.AddrPort) (int, error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	if err == nil {
		err = closeOnError(fd, errors.Join(
			unix.SetNonblock(fd, true),
			unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1),
			unix.Bind(fd, sockaddr(address)),
			unix.Listen(fd, unix.SOMAXCONN)))
	}
	if err != nil {
		return 0, fmt.Errorf("listen on %v: %w", address, err)
	}
	return fd, nil
}

// dial starts a connection. If the target refuses it, the first read fails.
func dial(address netip.AddrPort) (int, error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	if err != nil {
		return 0, err
	}
	if err := prepare(fd); err != nil {
		return 0, err
	}
	if err = unix.Connect(fd, sockaddr(address)); err == unix.EINPROGRESS || err == unix.ECONNREFUSED {
		err = nil
	}
	return fd, closeOnError(fd, err)
}

// prepare readies a connection's socket for relaying, or closes it.
func prepare(fd int) error {
	return closeOnError(fd, errors.Join(
		unix.SetNonblock(fd, true),
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1)))
}

func closeOnError(fd int, err error) error {
	if err != nil {
		_ = unix.Close(fd)
	}
	return err
}

func sockaddr(a netip.AddrPort) unix.Sockaddr {
	return &unix.SockaddrInet4{Addr: a.Addr().As4(), Port: int(a.Port())}
}

// notYet reports whether the same call may work later.
func notYet(err error) bool { return err == unix.EAGAIN || err == unix.EINTR }
