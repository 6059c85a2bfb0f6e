use super::*;

/// What `check` advises on a machine that has only these files.
fn advice(check: Check, files: &[(&str, &str)]) -> Option<String> {
    advice_with_mtu(check, files, None)
}

fn machine_with(files: &[(&str, &str)]) -> (tempfile::TempDir, Machine) {
    let root = tempfile::tempdir().unwrap();
    let route = ("proc/net/route", "Iface\tDestination\neth1\t0000000A\neth0\t00000000");
    for (path, text) in [("proc/self/cgroup", "0::/"), route].iter().chain(files) {
        let path = root.path().join(path);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, text).unwrap();
    }
    let machine = Machine::new(root.path().into(), None, None, None).unwrap();
    (root, machine)
}

fn advice_with_mtu(check: Check, files: &[(&str, &str)], mtu: Option<usize>) -> Option<String> {
    let (_root, mut machine) = machine_with(files);
    machine.configured_mtu = mtu;
    let finding = check(&machine).unwrap();
    finding.fix.map(|fix| format!("{}: {fix}", finding.saw))
}

#[test]
fn a_quota_is_found_above_the_cgroup_in_either_version() {
    let second = |limit| {
        let own = ("sys/fs/cgroup/pod/oncue/cpu.max", "max 100000");
        let stat = ("sys/fs/cgroup/pod/cpu.stat", "nr_periods 90\nnr_throttled 7");
        let parent = ("sys/fs/cgroup/pod/cpu.max", limit);
        advice(cpu::quota, &[("proc/self/cgroup", "0::/pod/oncue"), own, parent, stat])
    };
    assert_eq!(second("max 100000"), None);
    assert!(
        second("250000 100000").unwrap().contains("2.5 CPUs in /sys/fs/cgroup/pod, throttled in 7")
    );

    let first = |quota_us| {
        let period = ("sys/fs/cgroup/cpu,cpuacct/pod/cpu.cfs_period_us", "100000");
        let quota = ("sys/fs/cgroup/cpu,cpuacct/pod/cpu.cfs_quota_us", quota_us);
        advice(cpu::quota, &[("proc/self/cgroup", "4:memory:/\n2:cpu,cpuacct:/pod"), period, quota])
    };
    assert_eq!(first("-1"), None);
    assert!(first("50000").unwrap().contains("0.5 CPUs"));
}

#[test]
fn each_setting_passes_when_good_and_gets_its_fix_when_bad() {
    let udp = |drops| format!("Udp: InDatagrams RcvbufErrors\nUdp: 1000000 {drops}");
    let sent = |drops| format!("Udp: OutDatagrams SndbufErrors\nUdp: 1000000 {drops}");
    let cases: [(Check, &str, [&str; 2], &str); 7] = [
        (network::send_drops, "proc/net/snmp", [&sent(3), &sent(160)], "160 sends"),
        (
            network::socket_buffers,
            "proc/sys/net/core/rmem_max",
            ["4194304", "212992"],
            "rmem_max=4194304",
        ),
        (network::drops, "proc/net/snmp", [&udp(3), &udp(900)], "900 at sockets"),
        (network::mtu, "sys/class/net/eth0/mtu", ["9000", "1400"], "mtu = 1400"),
        (
            cpu::steal,
            "proc/stat",
            ["cpu 900 0 99 5000 0 0 0 1", "cpu 800 0 0 5000 0 0 0 200"],
            "20.0%",
        ),
        (
            cpu::governor,
            "sys/devices/system/cpu/cpu0/cpufreq/scaling_governor",
            ["performance", "powersave"],
            "cpupower",
        ),
        (storage::swap, "proc/meminfo", ["SwapTotal: 0 kB", "SwapTotal: 2048 kB"], "swapoff"),
    ];
    for (check, path, [good, bad], fix) in cases {
        let with = |text| advice(check, &[(path, text), ("proc/sys/net/core/wmem_max", "4194304")]);
        assert_eq!(with(good), None, "{path}");
        assert!(with(bad).unwrap().contains(fix), "{path}");
    }
}

#[test]
fn an_interface_is_judged_by_the_configured_mtu() {
    let with = |real, configured| {
        advice_with_mtu(network::mtu, &[("sys/class/net/eth0/mtu", real)], Some(configured))
    };
    assert_eq!(with("1460", 1460), None);
    assert!(with("1500", 9000).unwrap().contains("mtu = 1500"));
}

#[test]
fn only_offloads_that_can_be_turned_on_get_a_command() {
    let fix = |features| network::judge_offloads("eth0", features).unwrap().fix;
    assert_eq!(fix("tx-checksumming: on\ntx-udp-segmentation: on"), None);
    let both = "generic-receive-offload: off\ntx-udp-segmentation: off [fixed]";
    assert_eq!(fix(both).unwrap(), "ethtool -K eth0 gro on");
    assert!(fix("tx-udp-segmentation: off [fixed]").unwrap().contains("driver cannot"));
}

#[test]
fn the_least_limit_on_memory_is_found_in_either_version() {
    let limit = |files: &[(&str, &str)]| machine_with(files).1.memory_limit_bytes();
    let [own, pod] = ["sys/fs/cgroup/pod/oncue/memory.max", "sys/fs/cgroup/pod/memory.max"];
    let second = ("proc/self/cgroup", "0::/pod/oncue");
    assert_eq!(limit(&[second, (own, "max")]), None);
    assert_eq!(limit(&[second, (own, "9000"), (pod, "7000")]), Some(7000));
    // A container sees its own cgroup at the root, whatever the path says.
    let root = ("sys/fs/cgroup/memory/memory.limit_in_bytes", "5000");
    assert_eq!(limit(&[("proc/self/cgroup", "4:memory:/docker/x"), root]), Some(5000));
}
