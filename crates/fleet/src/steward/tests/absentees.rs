//! Only an operator writes a server off, and only for as long as it is silent.

use super::{Fleet, REPAIR_SECONDS, server};
use crate::edits;
use crate::steward::absent_servers;

impl Fleet {
    fn written_off(&self) -> usize {
        self.map.servers.iter().filter(|it| it.is_written_off).count()
    }
}

#[test]
fn one_command_names_every_absent_server_and_no_timer_writes_one_off() {
    let mut fleet = Fleet::new(24, 4);
    assert_eq!(absent_servers(&fleet.map, &fleet.survey()), None);
    fleet.down.extend(["s3".into(), "s17".into()]);
    let advice = absent_servers(&fleet.map, &fleet.survey()).unwrap();
    assert!(advice.contains("`oncue cluster drain s3 s17 --no-wait"), "{advice}");
    assert!(!edits::write_off(&mut fleet.map, "s3"), "it is not drained");
    fleet.run(2 * REPAIR_SECONDS);
    assert_eq!(fleet.written_off(), 0);

    let mut three = Fleet::new(3, 3);
    three.down.insert("s2".into());
    assert!(absent_servers(&three.map, &three.survey()).unwrap().contains("cluster replace"));
}

#[test]
fn a_write_off_ends_when_the_server_answers_or_is_added_again() {
    let endings: [fn(&mut Fleet); 2] =
        [|fleet| fleet.down.clear(), |fleet| edits::add(&mut fleet.map, &server(3, 3)).unwrap()];
    for end in endings {
        let mut fleet = Fleet::new(6, 3);
        fleet.down.insert("s3".into());
        edits::drain(&mut fleet.map, "s3").unwrap();
        assert!(edits::write_off(&mut fleet.map, "s3"));
        fleet.run(1);
        assert_eq!((fleet.written_off(), absent_servers(&fleet.map, &fleet.survey())), (1, None));
        end(&mut fleet);
        fleet.run(1);
        assert_eq!(fleet.written_off(), 0);
    }
}
