//! The state machine as a table: what each state becomes after each kind of disturbance.

use super::*;

impl World {
    /// A leader whose tenant `a` is in this state, on server 0.
    fn in_state(state: &str) -> World {
        let mut world = World::with_a(2);
        match state {
            "Unknown" => {
                world.restore(Records { tenants: Vec::new(), ..world.records() });
                world.placement.discover(&[a()]);
            }
            "Unchecked" => world.restore(world.records()),
            "Serving" => {}
            "HandingOver" => _ = world.hand_over(1).unwrap(),
            "Deleted" => {
                world.request(DELETE);
                world.converge(&a());
                world.wait(TIMING.second_purge);
                world.converge(&a());
            }
            "Fencing" => {
                world.register(0, 7).unwrap();
                world.obey(&a());
            }
            _ => {
                world.request(DELETE);
                while world.state() != state {
                    world.obey(&a());
                }
            }
        }
        assert_eq!(world.state(), state);
        world
    }

    fn state(&self) -> String {
        let text = format!("{:?}", self.placement.tenants[&a()].state());
        text.chars().take_while(char::is_ascii_alphabetic).collect()
    }
}

#[test]
fn every_state_meets_every_disturbance() {
    #[rustfmt::skip]
    let table = [
        // From         its end       a failover    a check       a later owner a revocation
        ("Unknown",    ["Unknown",   "Unknown",   "Unknown",    "Unchecked", "Unknown"]),
        ("Unchecked",  ["Attaching", "Attaching", "Serving",    "Unchecked", "Unchecked"]),
        ("Attaching",  ["Attaching", "Attaching", "Attaching",  "Unchecked", "Attaching"]),
        ("Fencing",    ["Attaching", "Attaching", "Fencing",    "Unchecked", "Serving"]),
        ("Serving",    ["Attaching", "Attaching", "Serving",    "Unchecked", "Serving"]),
        ("HandingOver", ["Attaching", "Attaching", "HandingOver", "Unchecked", "HandingOver"]),
        ("Stopping",   ["Attaching", "Attaching", "Stopping",   "Unchecked", "Stopping"]),
        ("Committing", ["Attaching", "Attaching", "Committing", "Unchecked", "Committing"]),
        ("Purging",    ["Attaching", "Attaching", "Purging",    "Unchecked", "Purging"]),
        ("Deleted",    ["Deleted",   "Deleted",   "Deleted",    "Unchecked", "Deleted"]),
    ];
    for (from, expected) in table {
        let found = [0, 1, 2, 3, 4].map(|column| {
            let mut world = World::in_state(from);
            let owner = world.placement.tenants[&a()].newest();
            let later = crate::tenant::Owner { server: ServerId(1), generation: Generation(9) };
            let events = [
                Event::Ended { owner, had_opened: false },
                Event::Moved { to: ServerId(1), is_planned: false },
                Event::Checked(owner),
                Event::Held {
                    owner: later,
                    incarnation: Incarnation(9),
                    token_rule: Default::default(),
                },
            ];
            if let Some(event) = events.into_iter().nth(column) {
                world.placement.apply(&a(), event, world.now);
            } else if let Some(revocation) = world.revoke(&a()) {
                world.placement.make_effective(revocation.id, world.now);
            }
            assert!(world.placement.tenants[&a()].generation() >= owner.generation);
            world.state()
        });
        assert_eq!(found, expected, "from {from}");
    }
}
