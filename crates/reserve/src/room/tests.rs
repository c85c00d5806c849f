//! Which periods leave a full list of wire version 8, whose pools may count in different units.

use super::*;
use crate::Legs;

/// A site is granted a reservation. It has the room that a light site of 0.4.1 keeps its grants in.
fn grant(claims: &mut Claims, pool: u16, period: Period) {
    let (pools, encoding) = (&Pools::default(), Encoding::Paged);
    let name = Name::of_reservation(0, pool, period, "");
    let (market, is_awaited) = (Market::default(), &|it| it == name);
    let room = Room { bytes: 1946, encoding, pools, market, now: 0, is_awaited };
    claims.insert(name, Bid::new(None, Legs::one((pool, period), 5), Stage::Waiting(0)));
    assert!(room.squeeze(claims, Need::Reservation(name)));
    claims.bids.entry(name).and_modify(|bid| bid.stage = Stage::Granted);
    room.tidy(claims, (pool, period));
    assert!(!claims.has_dropped((pool, period + 1)));
}

#[test]
fn spans_of_dropped_periods_never_fill_the_room() {
    // Steps of one size, and steps that all differ.
    for (power, kept) in [(1, 2), (2, 0)] {
        let mut claims = Claims::default();
        for (at, pool) in (0..60_u64).flat_map(|at| (0..16).map(move |pool| (at, pool))) {
            grant(&mut claims, pool, 1_800_000_000 + 900 * at.pow(power));
        }
        assert!((0..16).all(|pool| claims.periods(pool).count() >= kept));
    }
}

#[test]
fn an_idle_pools_past_leaves_before_another_pools_open_periods() {
    let mut claims = Claims::default();
    (1_990_000..1_990_096).for_each(|period| grant(&mut claims, 1, period));
    (2_000_000..2_000_096).for_each(|period| grant(&mut claims, 0, period));
    assert_eq!(claims.periods(0).count(), 96);
}

#[test]
fn a_quiet_pools_past_leaves_before_a_busy_pools_open_periods() {
    let hours = || (1_999_800..2_000_048).step_by(4).map(|period| (1, period));
    let quarters = || (2_000_000..2_000_080).map(|period| (0, period));
    for order in [Vec::from_iter(hours().chain(quarters())), quarters().chain(hours()).collect()] {
        let mut claims = Claims::default();
        order.into_iter().for_each(|(pool, period)| grant(&mut claims, pool, period));
        assert!(claims.has_dropped((1, 1_999_800)));
        assert_eq!(claims.periods(0).count(), 80);
    }
}

#[test]
fn a_day_that_has_begun_outlasts_its_past_quarters_of_an_hour() {
    for days in [1, 2] {
        let (mut claims, today) = (Claims::default(), 1_799_971_200);
        (0..days).for_each(|day| grant(&mut claims, 1, today + 86_400 * day));
        (1..120).for_each(|quarter| grant(&mut claims, 0, today + 900 * quarter));
        assert!(claims.has_dropped((0, today + 900)) && !claims.has_dropped((1, today)));
    }
}

#[test]
fn dates_weeks_and_months_that_are_open_outlast_past_shorter_periods() {
    for (long, count, first, step) in [
        (20_270_111, 2, 2_027_010_900, 1),
        (2976, 2, 2976 * 7 - 118, 1),
        (1_798_761_600, 1, 1_799_971_200, 3600),
    ] {
        let mut claims = Claims::default();
        (0..count).for_each(|it| grant(&mut claims, 1, long + it));
        (0..120).for_each(|it| grant(&mut claims, 0, first + step * it));
        assert!(claims.has_dropped((0, first)) && !claims.has_dropped((1, long)), "{long}");
    }
}

#[test]
fn past_hours_leave_before_open_quarters_if_pools_count_in_their_own_units_or_from_0() {
    for (now, unit) in [(2_000_000, 4), (200, 1)] {
        let mut claims = Claims::default();
        (now - 200..now + 48).step_by(4).for_each(|it| grant(&mut claims, 1, it / unit));
        (now..now + 80).for_each(|it| grant(&mut claims, 0, it));
        assert!(claims.has_dropped((1, (now - 200) / unit)));
        assert!(!claims.has_dropped((1, now / unit)) && !claims.has_dropped((0, now)));
    }
}
