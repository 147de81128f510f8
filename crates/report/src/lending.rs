//! What each policy would have lent to the held-out customers, at many cut-offs, with and without a liar.

use std::iter;

use charter::{Charter, FlaggedPolicy, MemberId, MemberSet, Policy};
use model::{
    Layer,
    offer::{Action, Assessment},
};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::share;

/// The cut-offs that are measured besides the charter's, in thousandths: the first, the last and the step.
const CUTOFFS: [(u16, u16, usize); 4] = [(2, 20, 2), (25, 100, 5), (110, 300, 10), (350, 900, 50)];
const USUAL_LOSS: f64 = 0.6;

/// What a loan earns or costs, as shares of the amount that is lent.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Economics {
    /// Earned if the loan is repaid.
    pub margin: f64,
    /// Lost if the borrower defaults.
    pub loss: f64,
}

impl Economics {
    /// Without a margin, it takes the one at which a loan just breaks even at the cut-off.
    pub fn new(cutoff: f64, margin: Option<f64>, loss: Option<f64>) -> Self {
        let loss = loss.unwrap_or(USUAL_LOSS);
        Self { margin: margin.unwrap_or(loss * cutoff / (1.0 - cutoff)), loss }
    }
}

/// What was lent without a review, as shares of all that the labelled customers asked for. Each asks for the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Book {
    pub repaid: f64,
    pub defaulted: f64,
}

impl Book {
    /// Takes each customer's share of the full amount, and whether they defaulted.
    fn of(lent: impl Iterator<Item = f64>, defaulted: &[Option<bool>]) -> Self {
        let (mut sums, mut labelled) = ([0.0; 2], 0);
        for (lent, defaulted) in lent.zip(defaulted).filter_map(|(lent, &known)| Some((lent, known?))) {
            sums[usize::from(defaulted)] += lent;
            labelled += 1;
        }
        let [repaid, defaulted] = sums.map(|sum| sum / f64::from(labelled.max(1)));
        Self { repaid, defaulted }
    }

    /// As a share of all that was asked for.
    pub fn profit(self, economics: Economics) -> f64 {
        economics.margin * self.repaid - economics.loss * self.defaulted
    }
}

/// The worst that any one member could do, if it knew who would default and raised no alert.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WorstLie {
    pub member: String,
    pub book: Book,
}

/// Approvals that the bench would have declined, had the clamp not discounted one member's bad news.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Discounted {
    pub customers: usize,
    /// Among those whose outcome is known.
    pub default_rate: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UnderPolicy {
    pub policy: FlaggedPolicy,
    pub approve: f64,
    pub approve_limited: f64,
    pub decline: f64,
    pub refer: f64,
    /// Among the approvals, full or limited, whose outcome is known.
    pub default_rate: Option<f64>,
    pub book: Book,
    pub discounted_in_full: Discounted,
    pub discounted_limited: Discounted,
    /// The liar favours everyone who will default.
    pub sold: WorstLie,
    /// The liar smears everyone who will repay.
    pub spoiled: WorstLie,
}

impl UnderPolicy {
    pub fn approvals(&self) -> f64 {
        self.approve + self.approve_limited
    }
}

/// What one cut-off would have done.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lending {
    pub cutoff: f64,
    /// In the order of [`FlaggedPolicy::ALL`].
    pub policies: [UnderPolicy; 3],
    /// Had the bank lent in full wherever a model of its own columns was under the cut-off.
    pub bank_alone: Book,
}

impl Lending {
    pub fn under(&self, policy: FlaggedPolicy) -> &UnderPolicy {
        &self.policies[policy as usize]
    }
}

/// The held-out customers as applicants. Every list is in their order.
pub struct Applicants<'a> {
    pub charter: &'a Charter,
    /// A row for each, as the charter's [`Layer`] reads them.
    pub outputs: &'a [f32],
    pub alerted: &'a [bool],
    pub defaulted: &'a [Option<bool>],
    pub bank_alone: &'a [f32],
}

/// What one member's lies would make of each applicant.
struct Lies {
    member: MemberId,
    selling: Vec<Assessment>,
    spoiling: Vec<Assessment>,
}

impl Applicants<'_> {
    /// In rising order of cut-off. The charter's is among them.
    pub fn lending(&self) -> Vec<Lending> {
        // Each is judged thousands of times, which is far quicker where neighbours mostly get the same verdict.
        let (layer, mut order) = (Layer::of(self.charter), Vec::from_iter(0..self.defaulted.len()));
        let outputs = |at: usize| &self.outputs[at * layer.width()..][..layer.width()];
        let risk = |at| layer.assess(outputs(at)).clamped_risk.to_bits();
        order.par_sort_by_cached_key(|&at| (self.defaulted[at], self.alerted[at], risk(at)));
        let sorted = Applicants {
            charter: self.charter,
            outputs: &Vec::from_iter(order.iter().map(|&at| outputs(at))).concat(),
            alerted: &Vec::from_iter(order.iter().map(|&at| self.alerted[at])),
            defaulted: &Vec::from_iter(order.iter().map(|&at| self.defaulted[at])),
            bank_alone: &Vec::from_iter(order.iter().filter_map(|&at| self.bank_alone.get(at).copied())),
        };
        sorted.at_every_cutoff()
    }

    fn at_every_cutoff(&self) -> Vec<Lending> {
        let round = CUTOFFS.into_iter().flat_map(|(first, last, step)| (first..=last).step_by(step));
        let mut cutoffs: Vec<_> =
            round.map(|it| f64::from(it) / 1000.0).chain([self.charter.cutoff]).collect();
        cutoffs.sort_by(f64::total_cmp);
        cutoffs.dedup();

        let told = self.told();
        cutoffs.into_par_iter().map(|cutoff| self.at(cutoff, iter::repeat(cutoff), &told)).collect()
    }

    /// With each applicant at a cut-off of their own. It is filed under the charter's.
    pub fn at_own_cutoffs(&self, cutoffs: &[f64]) -> Lending {
        self.at(self.charter.cutoff, cutoffs.iter().copied(), &self.told())
    }

    /// What is made of each applicant if nobody lies, and if each member does.
    fn told(&self) -> (Vec<Assessment>, Vec<Lies>) {
        let layer = Layer::of(self.charter);
        let lies_of = |member| Lies {
            member,
            selling: self.assess(&layer, MemberSet::only(member), true),
            spoiling: self.assess(&layer, MemberSet::only(member), false),
        };
        let lies = Vec::from_iter(layer.suspects().iter()).into_par_iter().map(lies_of).collect();
        (self.assess(&layer, MemberSet::EMPTY, false), lies)
    }

    fn at(
        &self,
        cutoff: f64,
        cutoffs: impl Iterator<Item = f64> + Clone,
        (honest, lies): &(Vec<Assessment>, Vec<Lies>),
    ) -> Lending {
        let alone = self.bank_alone.iter().zip(cutoffs.clone());
        Lending {
            cutoff,
            policies: FlaggedPolicy::ALL.map(|flagged| {
                self.under(&Policy { flagged, ..self.charter.policy }, cutoffs.clone(), honest, lies)
            }),
            bank_alone: Book::of(
                alone.map(|(&risk, cutoff)| f64::from(f64::from(risk) <= cutoff)),
                self.defaulted,
            ),
        }
    }

    /// The liars do all that they can to suggest the other outcome, for the customers whose outcome is `victims`.
    fn assess(&self, layer: &Layer, liars: MemberSet, victims: bool) -> Vec<Assessment> {
        let mut told = vec![0.0; layer.width()];
        let assess = |(outputs, &defaulted): (&[f32], _)| {
            told.copy_from_slice(outputs);
            if defaulted == Some(victims) {
                layer.assume_worst(liars, !victims, &mut told);
            }
            layer.assess(&told)
        };
        self.outputs.chunks(layer.width()).zip(self.defaulted).map(assess).collect()
    }

    fn under(
        &self,
        policy: &Policy,
        cutoffs: impl Iterator<Item = f64> + Clone,
        honest: &[Assessment],
        lies: &[Lies],
    ) -> UnderPolicy {
        let action = |((assessment, &alerted), cutoff): ((&Assessment, &bool), f64)| {
            if alerted { Action::Refer } else { assessment.action(policy, cutoff) }
        };
        let labelled = self.defaulted.iter().flatten().count() as u32;
        let lent = |action: Action| action.share_lent(policy);
        let actions: Vec<_> = honest.iter().zip(self.alerted).zip(cutoffs.clone()).map(action).collect();
        let book = Book::of(actions.iter().copied().map(lent), self.defaulted);
        // A lie is told only of those with one outcome, so the other half of its book is the honest one's.
        let worst = |victims: bool, told: fn(&Lies) -> &[Assessment]| {
            let book_under = |lies: &Lies| {
                let all = told(lies).iter().zip(self.alerted).zip(cutoffs.clone()).zip(self.defaulted);
                let of_victims = all.filter(|&(_, &defaulted)| defaulted == Some(victims));
                let share =
                    of_victims.fold(0.0, |sum, (it, _)| sum + lent(action(it))) / f64::from(labelled.max(1));
                if victims { Book { defaulted: share, ..book } } else { Book { repaid: share, ..book } }
            };
            let harm = |book: Book| if victims { book.defaulted } else { -book.repaid };
            let books = lies.iter().map(|lies| (lies.member, book_under(lies)));
            let (member, book) =
                books.max_by(|a, b| harm(a.1).total_cmp(&harm(b.1))).expect("there are several members");
            WorstLie { member: self.charter.name(member).to_owned(), book }
        };
        let [approve, approve_limited, decline, refer] =
            Action::ALL.map(|chosen| share(actions.iter().map(|&it| it == chosen)).unwrap_or_default());
        let approved = actions.iter().zip(self.defaulted).filter(|(it, _)| it.share_lent(policy) > 0.0);
        let discounted = |action| {
            let customers = actions.iter().zip(honest.iter().zip(cutoffs.clone())).zip(self.defaulted);
            let chosen = customers.filter(|((it, (assessment, cutoff)), _)| {
                **it == action && assessment.discounts_bad_news(*cutoff)
            });
            let default_rate = share(chosen.clone().filter_map(|(_, &defaulted)| defaulted));
            Discounted { customers: chosen.count(), default_rate }
        };
        UnderPolicy {
            policy: policy.flagged,
            approve,
            approve_limited,
            decline,
            refer,
            default_rate: share(approved.filter_map(|(_, &defaulted)| defaulted)),
            book,
            discounted_in_full: discounted(Action::Approve),
            discounted_limited: discounted(Action::ApproveLimited),
            sold: worst(true, |lies| &lies.selling),
            spoiled: worst(false, |lies| &lies.spoiling),
        }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use charter::{Member, PublicKey, Secret};

    use super::*;

    /// With three members, each panel seats one of them. The last column is the bench.
    const RISKS: [[f32; 4]; 4] = [
        [0.05, 0.05, 0.05, 0.05],
        [0.05, 0.05, 0.90, 0.05],
        [0.90, 0.90, 0.90, 0.90],
        [0.05, 0.05, 0.05, 0.05],
    ];
    const DEFAULTED: [Option<bool>; 4] = [Some(false), Some(true), Some(true), Some(false)];

    pub fn charter() -> Charter {
        let member = |name: &str| Member {
            name: name.into(),
            public_key: PublicKey::of(&Secret::new([0; 32])),
            authority: String::new(),
        };
        Charter { cutoff: 0.123, ..Charter::new(["a", "b", "c"].map(member).into(), "a", 0) }
    }

    #[test]
    fn approvals_against_one_members_bad_news_are_counted_until_the_surcharge_limits_them() {
        let risks = [[0.05, 0.05, 0.5, 0.31], [0.1, 0.1, 0.5, 0.31], [0.05, 0.05, 0.2, 0.1], [0.05; 4]];
        let under = |max_surcharge| {
            let mut charter = charter();
            charter.policy.max_surcharge = max_surcharge;
            let applicants = Applicants {
                charter: &charter,
                outputs: risks.as_flattened(),
                alerted: &[false; 4],
                defaulted: &[Some(true), Some(false), Some(false), Some(false)],
                bank_alone: &[0.1; 4],
            };
            let at = applicants.lending().into_iter().find(|at| at.cutoff == charter.cutoff).unwrap();
            at.policies.map(|it| {
                [it.discounted_in_full, it.discounted_limited].map(|it| (it.customers, it.default_rate))
            })
        };
        assert_eq!(under(0.6), [[(0, None); 2], [(0, None); 2], [(1, Some(1.0)), (1, Some(0.0))]]);
        assert_eq!(under(2.0)[2], [(0, None), (2, Some(0.5))]);
    }

    #[test]
    fn four_applicants_are_lent_to_as_by_hand() {
        let charter = charter();
        let applicants = Applicants {
            charter: &charter,
            outputs: RISKS.as_flattened(),
            alerted: &[false, false, false, true],
            defaulted: &DEFAULTED,
            bank_alone: &[0.1, 0.1, 0.2, 0.2],
        };
        let at = applicants.lending().into_iter().find(|at| at.cutoff == charter.cutoff).unwrap();
        let [refer, strict, offer] = &at.policies;
        let shares = |it: &UnderPolicy| [it.approve, it.approve_limited, it.decline, it.refer];
        assert_eq!(shares(refer), [0.25, 0.0, 0.25, 0.5]);
        assert_eq!(shares(strict), [0.25, 0.0, 0.5, 0.25]);
        assert_eq!((shares(offer), offer.default_rate), ([0.5, 0.0, 0.25, 0.25], Some(0.5)));
        assert_eq!(at.bank_alone, Book { repaid: 0.25, defaulted: 0.25 });

        // Only the third member stands between the second applicant and a loan, and nobody can help the third.
        assert_eq!(strict.book, Book { repaid: 0.25, defaulted: 0.0 });
        assert_eq!(
            strict.sold,
            WorstLie { member: "c".into(), book: Book { repaid: 0.25, defaulted: 0.25 } }
        );
        assert_eq!((strict.spoiled.book.repaid, offer.spoiled.book.repaid), (0.0, 0.25));
        assert_eq!(strict.sold.book.profit(Economics { margin: 0.25, loss: 0.5 }), -0.0625);
    }
}
