package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/halyard-exchange/halyard/internal/serve/health"
	"github.com/halyard-exchange/halyard/internal/testkit/program"
)

// The shipped files run in Prometheus and Alertmanager, with only their addresses changed.
func TestEachKindOfAlertReachesItsReceiver(t *testing.T) {
	program.Need(t, "prometheus", "to evaluate the alerts")
	program.Need(t, "prometheus-alertmanager", "to deliver them")
	u := newUser(t, 2)
	var delivered sync.Map
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var call struct{ CommonLabels map[string]string }
		if json.NewDecoder(r.Body).Decode(&call) == nil {
			delivered.Store(call.CommonLabels["alertname"], r.URL.Path)
		}
	}))
	t.Cleanup(receiver.Close)
	ill := health.Report{Started: true, Venue: health.Venue{WithdrawalsPaused: true}, Machine: health.Machine{CertificateTrouble: "none"}}
	node := httptest.NewServer(health.Handler(func() health.Report { return ill }, http.NotFoundHandler()))
	t.Cleanup(node.Close)
	bridge := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/plain; version=0.0.4")
		fmt.Fprintln(w, "halyard_bridge_locked 1")
	}))
	t.Cleanup(bridge.Close)

	manager := fmt.Sprint("127.0.0.1:", u.apiPort)
	addresses := strings.NewReplacer("127.0.0.1:9093", manager, "127.0.0.1:8081", node.Listener.Addr().String(),
		"127.0.0.1:8091", bridge.Listener.Addr().String(), "https://", receiver.URL+"/")
	at := func(name string) string { return filepath.Join(u.home, name) }
	for _, name := range []string{"prometheus.yml", "alertmanager.yml", "alerts.yml", "bridge-alerts.yml"} {
		must(t, os.WriteFile(at(name), []byte(addresses.Replace(read(t, deployDir+name))), 0o600))
	}
	u.spawn(exec.Command("prometheus-alertmanager", "--config.file="+at("alertmanager.yml"), "--storage.path="+at("alerts"),
		"--web.listen-address="+manager, "--cluster.listen-address="))
	u.spawn(exec.Command("prometheus", "--config.file="+at("prometheus.yml"), "--storage.tsdb.path="+at("series"),
		fmt.Sprint("--web.listen-address=127.0.0.1:", u.apiPort+1), "--rules.alert.resend-delay=1s"))
	for alert, want := range map[string]string{
		"HalyardWithdrawalsPaused": "page", "BridgeLocked": "page", "HalyardCertificateExpiring": "ticket", "HalyardHeartbeat": "heartbeat",
	} {
		u.await(alert+" to reach "+want, func() bool {
			path, _ := delivered.Load(alert)
			return path == "/"+want+".invalid/"
		})
	}
}
