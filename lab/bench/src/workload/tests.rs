use super::*;

const PEAK: &str = include_str!("../../../../workloads/peak.toml");

fn error_in(text: &str) -> String {
    text.parse::<Workload>().unwrap_err().to_string()
}

#[test]
fn every_shipped_workload_parses() {
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads");
    let paths = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let files: Vec<_> = paths.filter(|path| path.extension().unwrap() == "toml").collect();
    assert!(!files.is_empty());
    for path in files {
        let workload: Workload = std::fs::read_to_string(&path).unwrap().parse().unwrap();
        assert_eq!(*workload.name, *path.file_stem().unwrap());
    }
}

#[test]
fn the_example_in_the_format_page_parses() {
    let page = include_str!("../../../../workloads/FORMAT.md");
    let example = page.split("```").nth(1).unwrap().trim_start_matches("toml");
    assert_eq!(example.parse::<Workload>().unwrap().calls_per_page(), 300.0);
}

#[test]
fn a_mistake_is_named_with_its_key_and_line() {
    for (right, wrong, expected) in [
        ("mtu = 1500", "mut = 1500", "unknown key `mut`"),
        ("mtu = 1500", "mtu = -1", "`mtu` must be a whole number"),
        ("mtu = 1500", "cores = 2", "duplicate key `cores`"),
        ("mtu = 1500", "rack_servers = 334", "`rack_servers` must be a whole number from 1 to 333"),
        ("seconds = 20", "seconds = nan", "`seconds` must be a number"),
        ("zipf = 0.7", "request_bytes = 7", "unknown key `request_bytes`"),
        ("zipf_over = \"shard\"", "zipf_over = \"rack\"", "`zipf_over` is \"rack\""),
        ("name = \"graph\"", "name = \"profiles\"", "`name` must not be"),
        ("guaranteed_cores = 1", "guaranteed_cores = 9", "`guaranteed_cores` brings the sum to 17"),
        ("response_bytes = 400", "response_bytes = 1048577", "`response_bytes` must be"),
        ("response_bytes = 400", "response_bytes = [[0, 9], [1, 8]]", "never fall"),
        ("response_bytes = 400", "response_bytes = [[0, 1], [0.9, 8]]", "end at quantile 1"),
        ("response_bytes = 400", "response_bytes = [1, 2]", "pairs"),
    ] {
        let line = 1 + PEAK.lines().position(|line| line == right).unwrap();
        let error = error_in(&PEAK.replacen(right, wrong, 1));
        assert!(
            error.starts_with(&format!("line {line}: ")) && error.contains(expected),
            "{error}"
        );
    }
}

#[test]
fn an_event_must_fit_its_kind_and_its_service() {
    for (event, expected) in [
        ("kind = 'flood'", "`kind` is \"flood\""),
        ("kind = 'surge'", "needs the key `factor`"),
        ("kind = 'pause'\ndisk = 'old'", "unknown key `disk`"),
        ("kind = 'kill'\nservers = 1001", "`servers` must be a whole number from 1 to 1000"),
        ("kind = 'kill'\nracks = 1", "`racks` needs `rack_servers`"),
        ("kind = 'kill'\nracks = 1\nservers = 1", "`racks` cannot go with `servers`"),
        ("kind = 'kill'\nmay_overlap = 1", "`may_overlap` must be true or false"),
        ("kind = 'slow'\nfactor = 2\nservice = 'mail'", "`service` is \"mail\""),
        ("kind = 'hot_key'\nshare = 1\nservice = 'ads-rank'", "`service` must name a cache"),
    ] {
        let error = error_in(&format!("{PEAK}\n[[event]]\nat = 0\n{event}"));
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn a_distribution_is_straight_between_its_points() {
    let sizes = Distribution::from_points(vec![(0.0, 10.0), (0.5, 20.0), (0.5, 40.0), (1.0, 80.0)]);
    let sizes = sizes.unwrap();
    assert_eq!([0.0, 0.25, 0.5, 0.75, 1.0].map(|at| sizes.at(at)), [10.0, 15.0, 40.0, 60.0, 80.0]);
}
